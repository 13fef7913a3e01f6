#pragma once

#include <chrono>
#include <functional>
#include <string>

namespace ferry {

// From now on SIGINT, SIGTERM and SIGHUP remove every Draft before they end the process, and a
// closed pipe or a file-size limit makes a write fail instead of killing the writer. No signal is
// blocked or ignored, so a child process starts with none of this.
void handle_signals();

// If a write to standard output has failed because its reader has gone, as `head` does, the process
// dies of SIGPIPE without a message, like any other command in a pipeline.
void die_quietly_if_output_is_unread();

// While this lives, those three signals first run `action`, on another thread. Only one may exist
// at a time.
class OnInterruption {
 public:
  explicit OnInterruption(std::function<void()> action);
  ~OnInterruption();  // Waits for an action that has begun, and so for the end of the process.
  OnInterruption(const OnInterruption&) = delete;
  OnInterruption& operator=(const OnInterruption&) = delete;
};

// These are for such an action: whether it runs because of SIGTERM, and a wait that another of the
// signals cuts short.
bool is_being_terminated();
void await_another_interruption(std::chrono::seconds longest);

// Prints `words` to standard error, on a line of their own.
[[nodiscard]] OnInterruption say_if_interrupted(std::string words);

// Until there is an OnInterruption, a lone SIGTERM waits for one, for so long at most.
void hold_termination(std::chrono::seconds longest);

}  // namespace ferry
