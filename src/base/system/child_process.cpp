#include "base/system/child_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/error.h"

namespace ferry {

File create_file_in_memory(const char* name) {
  const int descriptor = memfd_create(name, MFD_CLOEXEC);
  if (descriptor < 0)
    throw Failure("cannot make a file in memory: {}", std::generic_category().message(errno));
  return {name, descriptor};
}

std::pair<File, File> create_pipe() {
  constexpr int kPipeBytes = 1 << 20;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0)
    throw Failure("cannot make a pipe: {}", std::generic_category().message(errno));
  fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes);
  return {File("a pipe", ends[0]), File("a pipe", ends[1])};
}

size_t read_fully(const File& pipe, std::span<uint8_t> into) {
  size_t filled = 0;
  while (filled < into.size()) {
    const ssize_t count = read(pipe.descriptor(), &into[filled], into.size() - filled);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) break;
    filled += count;
  }
  return filled;
}

ChildProcess::ChildProcess(std::vector<std::string> command,
                           const std::map<int, const File*>& files) {
  std::vector<char*> arguments(command.size() + 1);
  for (size_t i = 0; i < command.size(); ++i) arguments[i] = command[i].data();

  // Each file goes by way of a number above all the keys, so that placing one cannot close another.
  std::vector<File> copies;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const auto& [number, file] : files) {
    const int copy = fcntl(file->descriptor(), F_DUPFD_CLOEXEC, files.rbegin()->first + 1);
    copies.emplace_back(file->path(), copy);
    posix_spawn_file_actions_adddup2(&actions, copy, number);
  }
  // Ferry blocks some signals, to take them on one thread.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  const int error =
      posix_spawn(&id_, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw Failure("{}: cannot start: {}", command[0], std::generic_category().message(error));
}

ChildProcess::~ChildProcess() {
  if (id_ != 0) kill(id_, SIGKILL);
  wait();
}

int ChildProcess::wait() {
  while (id_ != 0 && waitpid(id_, &status_, 0) < 0 && errno == EINTR) {
  }
  id_ = 0;
  return status_;
}

}  // namespace ferry
