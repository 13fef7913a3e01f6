#include "cli/ops/restart.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <vector>

#include "base/error.h"

namespace ferry {

void restart_this_process() {
  std::vector<std::string> words;
  std::ifstream command("/proc/self/cmdline");
  for (std::string word; std::getline(command, word, '\0');) words.push_back(word);
  if (words.empty()) throw Failure("cannot start again: its command line cannot be read");
  std::vector<char*> arguments(words.size() + 1);
  for (size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();

  // Sockets would otherwise stay open, and keep the node's port.
  std::error_code error;
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(open.path().filename());
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }

  // By its path the process keeps its name. But an upgrade may have replaced that file.
  const std::filesystem::path self = "/proc/self/exe";
  const std::filesystem::path path = std::filesystem::read_symlink(self, error);
  execv((std::filesystem::equivalent(path, self, error) ? path : self).c_str(), arguments.data());
  throw Failure("cannot start again: {}", std::strerror(errno));
}

}  // namespace ferry
