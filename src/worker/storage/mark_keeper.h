#pragma once

#include "protocol/control.pb.h"
#include "runtime/runtime.h"
#include "store/disk.h"

namespace ferry {

// Keeps the leader's LibraryMark on a worker's disk, where it outlasts a restore of etcd. See
// coordinator/scenes/rollback_detector.h.
class MarkKeeper {
 public:
  // Blocks, to read the last mark. One that is damaged counts as none, since other workers have it.
  MarkKeeper(Runtime& runtime, Disk& disk);

  const pb::LibraryMark& mark() const { return mark_; }
  void keep(const pb::LibraryMark& mark);

 private:
  void write();

  Runtime& runtime_;
  Disk& disk_;
  pb::LibraryMark mark_;
  bool is_writing_ = false;
  bool is_written_ = true;
};

}  // namespace ferry
