#include "cli/ops/signals.h"

#include <poll.h>
#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <mutex>
#include <thread>

#include "base/system/detached_thread.h"
#include "base/system/temporary_file.h"

namespace ferry {
namespace {

// A signal handler may do almost nothing, so it only wakes a thread, which does the work.
sem_t interrupted;
std::atomic<int> interrupting_signal = 0;

std::mutex action_mutex;
std::function<void()> interruption_action;
std::atomic<std::chrono::seconds> longest_wait_for_an_action{};

void note_interruption(int signal) {
  interrupting_signal = signal;
  sem_post(&interrupted);
}

void await_an_action() {
  const auto since = std::chrono::steady_clock::now();
  int further_signals = 0;
  while (is_being_terminated() && further_signals == 0 &&
         std::chrono::steady_clock::now() - since < longest_wait_for_an_action.load()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    sem_getvalue(&interrupted, &further_signals);
  }
}

// Dying of the signal, rather than exiting, is what tells a shell to stop its loop too.
void clean_up_and_die_when_interrupted() {
  while (sem_wait(&interrupted) != 0) continue;
  await_an_action();
  action_mutex.lock();
  if (interruption_action) interruption_action();
  Draft::abandon_all();
  const int signal = interrupting_signal;
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// A signal that the parent had us ignore, as nohup does, stays ignored.
void handle(int signal, void (*handler)(int)) {
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return;
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  sigaction(signal, &action, nullptr);
}

}  // namespace

void handle_signals() {
  sem_init(&interrupted, 0, 0);
  start_detached_thread(clean_up_and_die_when_interrupted);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) handle(signal, note_interruption);
  for (const int signal : {SIGPIPE, SIGXFSZ}) handle(signal, [](int) {});
}

void die_quietly_if_output_is_unread() {
  pollfd output{.fd = STDOUT_FILENO};
  if (std::ferror(stdout) == 0 || poll(&output, 1, 0) != 1 || (output.revents & POLLERR) == 0)
    return;
  std::signal(SIGPIPE, SIG_DFL);
  std::raise(SIGPIPE);
}

OnInterruption::OnInterruption(std::function<void()> action) {
  const std::lock_guard lock(action_mutex);
  interruption_action = std::move(action);
  longest_wait_for_an_action = std::chrono::seconds(0);
}

OnInterruption::~OnInterruption() {
  const std::lock_guard lock(action_mutex);
  interruption_action = nullptr;
}

void hold_termination(std::chrono::seconds longest) { longest_wait_for_an_action = longest; }

bool is_being_terminated() { return interrupting_signal == SIGTERM; }

void await_another_interruption(std::chrono::seconds longest) {
  timespec until{};
  clock_gettime(CLOCK_MONOTONIC, &until);
  until.tv_sec += longest.count();
  while (sem_clockwait(&interrupted, CLOCK_MONOTONIC, &until) != 0 && errno == EINTR) continue;
}

OnInterruption say_if_interrupted(std::string words) {
  return OnInterruption(
      [words = std::move(words)] { std::fprintf(stderr, "\n%s\n", words.c_str()); });
}

}  // namespace ferry
