import org.tallyrun.*;

/** Prints the public key of a token's URI, and then whether the token signs. */
public class TokenUser {
  public static void main(String[] args) {
    try (Pkcs11Signer signer = Pkcs11Signer.open(args[0])) {
      System.out.println(signer.publicKey());
      System.out.println("signed " + signer.sign(new byte[41]).length);
    } catch (SignerException failure) {
      System.out.println(failure.getMessage());
    }
  }
}
