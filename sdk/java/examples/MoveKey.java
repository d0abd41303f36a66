import java.nio.file.Path;
import java.util.List;
import org.tallyrun.*;

/**
 * Makes the key of make-key.sh that of member 7. A new party would prove {@code KeyUse.Admission}
 * instead, and give the result to the governors.
 */
public class MoveKey {
  public static void main(String[] args) throws Exception {
    PartyId us = new PartyId(7);
    Path module = Path.of(System.getenv("HSM_MODULE"));
    char[] pin = System.getenv("HSM_PIN").toCharArray();

    try (Client client = Client.builder(Network.read(Path.of("devnet"))).build();
        Pkcs11Signer hsm = Pkcs11Signer.open(module, "broker", "settlement", pin)) {
      ProvenKey next = client.prove(hsm, new KeyUse.Signing(us)).join();
      List<Entry> rotation = List.of(new Transaction.RotateKey(us, next).withReference("TO-HSM"));
      Signer old = SecretKey.development(us);
      System.out.println(client.sign(rotation, old).thenCompose(client::submit).join());
    }
  }
}
