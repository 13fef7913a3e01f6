// What a bundle's `ferry` and `etcd` are. A dynamic program names its loader by an absolute path,
// which a bare machine lacks, and a script needs a shell. This is static, needs neither, and hands
// over to the bundle's own loader. bundle.sh describes the layout.

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <vector>

namespace {

namespace fs = std::filesystem;

constexpr int kCannotExecute = 126;

// As it was given to exec. Unlike /proc/self/exe, this needs nothing mounted.
const char* own_path() { return reinterpret_cast<const char*>(getauxval(AT_EXECFN)); }

}  // namespace

int main(int argc, char** argv) {
  std::error_code error;
  const fs::path self = fs::canonical(own_path(), error);
  const fs::path loader = self.parent_path() / "loaders" / self.filename();
  const fs::path program = self.parent_path() / "programs" / self.filename();
  const fs::path libraries = self.parent_path() / "lib";

  // The program sees this launcher as its argv[0], and starts itself again through it.
  std::vector<const char*> arguments{loader.c_str(),    "--inhibit-cache", "--library-path",
                                     libraries.c_str(), "--argv0",         self.c_str(),
                                     program.c_str()};
  arguments.insert(arguments.end(), argv + 1, argv + argc);
  arguments.push_back(nullptr);
  execv(loader.c_str(), const_cast<char**>(arguments.data()));

  std::fprintf(stderr, "%s: cannot start %s (%m); copy the whole bundle\n", argv[0],
               loader.c_str());
  return kCannotExecute;
}
