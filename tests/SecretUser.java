import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tallyrun.Client;
import org.tallyrun.Network;
import org.tallyrun.Pkcs11Signer;
import org.tallyrun.SecretKey;

/** Opens each argument as a network, or as a key file and a token, and prints the result. */
class SecretUser {
  public static void main(String[] places) {
    for (String place : places) {
      if (place.endsWith(".json")) {
        show(() -> Client.builder(Network.read(Path.of(place))).build());
      } else {
        show(() -> SecretKey.read(Path.of(place)));
        show(() -> Pkcs11Signer.open(place));
      }
    }
    System.exit(0);
  }

  static void show(Callable<?> opening) {
    try {
      System.out.println(opening.call());
    } catch (Exception failure) {
      failure.printStackTrace();
    }
  }
}
