// A PKCS#11 module that passes all on to MODULE. Signing hangs while FOLDER has the file `hang`. If that has
// the file `restart`, the next signature finds its session gone. A login hangs while it has `hang-login`.

#include <dlfcn.h>
#include <unistd.h>

typedef unsigned long ulong;
typedef ulong sign_call(ulong, void *, ulong, void *, ulong *);
struct function_list { char version[2]; void *calls[68]; };
enum { CLOSE_SESSION = 13, LOGIN = 18, SIGN = 43 };

static struct function_list *real, own;

static ulong sign(ulong session, void *data, ulong length, void *signature, ulong *room) {
    while (access(FOLDER "/hang", F_OK) == 0) usleep(10000);
    if (unlink(FOLDER "/restart") == 0) ((ulong (*)(ulong))real->calls[CLOSE_SESSION])(session);
    return ((sign_call *)real->calls[SIGN])(session, data, length, signature, room);
}

static ulong login(ulong session, ulong user, void *pin, ulong length) {
    while (access(FOLDER "/hang-login", F_OK) == 0) usleep(10000);
    return ((ulong (*)(ulong, ulong, void *, ulong))real->calls[LOGIN])(session, user, pin, length);
}

ulong C_GetFunctionList(struct function_list **list) {
    ulong (*get)(struct function_list **) = dlsym(dlopen(MODULE, RTLD_NOW), "C_GetFunctionList");
    ulong result = get(&real);
    own = *real;
    own.calls[LOGIN] = login;
    own.calls[SIGN] = sign;
    *list = &own;
    return result;
}
