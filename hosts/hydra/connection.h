#pragma once

#include <pxr/base/js/value.h>
#include <sys/types.h>

#include <condition_variable>
#include <optional>
#include <thread>

#include "unsaved_layers.h"

namespace hd_ferry {

struct Picture {
  int width = 0;
  int height = 0;
  std::vector<float> values;  // RGBA, in rows from the top.
};

// One run of `ferry view` (src/cli/commands/view_command.cpp). No call waits for it: two threads do
// all the reading and writing. Edits do not queue, so one that is overtaken is never sent.
class Connection {
 public:
  struct News {
    std::string folder;  // For the unsaved layers. It is empty until the program has started.
    std::shared_ptr<const Picture> picture;  // The newest, which may be of an earlier edit.
    // These are of the newest edit.
    double progress = 0;
    bool is_over = false;
    bool has_failed = false;
    std::string trouble;
    bool has_ended = false;  // The program has.
  };

  // Throws std::runtime_error if the program cannot be started.
  explicit Connection(const std::vector<std::string>& options);
  // The program then cancels its job and removes its folder, which this does not wait for.
  ~Connection();

  // Does nothing if both are as they were last time.
  void show(const std::shared_ptr<const Snapshot>& snapshot, const pxr::JsObject& view);
  News news() const;

 private:
  void send_edits();
  void read_answers();
  void take(const pxr::JsObject& answer, std::shared_ptr<const Picture> picture);
  void fail(uint64_t edit, std::string trouble);

  int socket_ = -1;
  pid_t process_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const Snapshot> snapshot_;
  pxr::JsObject view_;
  uint64_t edit_ = 0;
  uint64_t taken_ = 0;   // The program has no more use for the files of this edit.
  uint64_t failed_ = 0;  // No picture of an earlier edit is shown.
  News news_;

  std::thread sender_;
  std::thread reader_;
};

}  // namespace hd_ferry
