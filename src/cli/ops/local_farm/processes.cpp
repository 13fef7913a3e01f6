#include "cli/ops/local_farm/processes.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/installation.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kCannotExecute = 127;
constexpr auto kKillTimeout = 60s;  // A process cannot die in the middle of a sync.

// Never as 0, 1 or 2, which our caller may have left closed, and which the child overwrites.
File open_for_child(const fs::path& path, int flags) {
  const File file(path, open(path.c_str(), flags | O_CLOEXEC, 0666));
  const int descriptor = file.descriptor() < 0 ? -1 : fcntl(file.descriptor(), F_DUPFD_CLOEXEC, 3);
  if (descriptor < 0) throw Failure("{}: cannot open: {}", path.string(), std::strerror(errno));
  return {path, descriptor};
}

// What follows runs between fork and exec, where nothing may be allocated.
[[noreturn]] void abandon_child(const char* action) {
  for (const char* text : {"cannot ", action, ": ", strerrordesc_np(errno), "\n"}) {
    if (write(STDERR_FILENO, text, std::strlen(text)) < 0) break;
  }
  _exit(kCannotExecute);
}

void detach(int niceness) {
  if (niceness == 0) {
    setsid();
    return;
  }
  setpgid(0, 0);
  if (const int terminal = open("/dev/tty", O_RDWR | O_NOCTTY); terminal >= 0) {
    ioctl(terminal, TIOCNOTTY);
    close(terminal);
  }
  std::ignore = nice(niceness);
}

[[noreturn]] void become(char* const* arguments, int input, int log, int cgroup) {
  dup2(input, STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  if (cgroup >= 0 && write(cgroup, "0", 1) != 1) abandon_child("join the cgroup");
  closefrom(STDERR_FILENO + 1);
  if (chdir("/") != 0) abandon_child("leave the folder");
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  const sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execv(arguments[0], arguments);
  abandon_child("run the program");
}

bool wait_for_all(std::span<const RunningProcess> processes, std::chrono::milliseconds limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (const RunningProcess& process : processes) {
    for (; process.is_there(); std::this_thread::sleep_for(5ms)) {
      if (std::chrono::steady_clock::now() >= deadline) return false;
    }
  }
  return true;
}

}  // namespace

pid_t start_detached(const FarmProcess& process, int niceness) {
  const File input = open_for_child("/dev/null", O_RDONLY);
  const File log = open_for_child(process.log, O_WRONLY | O_CREAT | O_APPEND);
  const File cgroup = process.cgroup.empty()
                          ? File({}, -1)
                          : open_for_child(process.cgroup + "/cgroup.procs", O_WRONLY);
  Command command = process.command;
  std::vector<char*> arguments;
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);

  const pid_t child = fork();
  if (child < 0) throw Failure("cannot start {}: {}", process.name, std::strerror(errno));
  if (child > 0) return child;
  detach(niceness);
  become(arguments.data(), input.descriptor(), log.descriptor(), cgroup.descriptor());
}

std::optional<std::string> ending_of(pid_t child) {
  int status = 0;
  const pid_t ended = waitpid(child, &status, WNOHANG);
  if (ended == 0) return std::nullopt;
  if (ended < 0) return "ended";
  if (WIFSIGNALED(status)) return fmt::format("died of SIG{}", sigabbrev_np(WTERMSIG(status)));
  return fmt::format("exited with code {}", WEXITSTATUS(status));
}

std::optional<RunningProcess> RunningProcess::with_pid(pid_t pid) {
  // Fields as proc(5) numbers them. The second is a name in brackets, which may hold anything.
  constexpr size_t kState = 3;
  constexpr size_t kThreads = 20;
  constexpr size_t kStartTime = 22;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
  std::istringstream words(line.substr(line.rfind(')') + 1));
  std::vector<std::string> fields(kState);
  fields.insert(fields.end(), std::istream_iterator<std::string>(words), {});
  if (fields.size() <= kStartTime) return std::nullopt;
  if ((fields[kState] == "Z" || fields[kState] == "X") && std::stoi(fields[kThreads]) <= 1) {
    return std::nullopt;
  }
  return RunningProcess{pid, std::stoull(fields[kStartTime])};
}

bool RunningProcess::is_there() const {
  const std::optional<RunningProcess> now = with_pid(pid);
  return now && now->start_time == start_time;
}

void RunningProcess::signal(int number) const {
  if (is_there()) kill(pid, number);
}

fs::path RunningProcess::log() const {
  std::error_code gone;
  return fs::read_symlink(fmt::format("/proc/{}/fd/{}", pid, STDERR_FILENO), gone);
}

Command command_of(pid_t pid) {
  Command command;
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  for (std::string argument; std::getline(file, argument, '\0');) command.push_back(argument);
  return as_typed(command);
}

std::vector<RunningProcess> find_running(const std::function<bool(const Command&)>& is_wanted) {
  std::vector<RunningProcess> found;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    const std::optional<RunningProcess> process = RunningProcess::with_pid(std::stoi(name));
    if (process && is_wanted(command_of(process->pid))) found.push_back(*process);
  }
  return found;
}

void stop_all(std::span<const RunningProcess> processes, std::chrono::milliseconds grace) {
  for (const RunningProcess& process : processes) {
    process.signal(SIGINT);  // The whole farm stops, so no worker is to hand anything over.
    process.signal(SIGTERM);
    process.signal(SIGCONT);
  }
  if (wait_for_all(processes, grace)) return;
  for (const RunningProcess& process : processes) process.signal(SIGKILL);
  if (wait_for_all(processes, kKillTimeout)) return;
  for (const RunningProcess& process : processes) {
    if (process.is_there()) throw Failure("process {} will not end", process.pid);
  }
}

}  // namespace ferry
