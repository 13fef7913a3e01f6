#pragma once

#include <algorithm>
#include <array>

#include "protocol/terms.h"

namespace ferry {

// The few workers that are to have the copies of one thing, best first.
class CopySet {
 public:
  static constexpr uint32_t kMost = 3;

  void push_back(WorkerNumber worker) { workers_.at(size_++) = worker; }
  uint32_t size() const { return size_; }
  // kNoWorker beyond the last.
  WorkerNumber operator[](size_t place) const { return workers_[place]; }
  const WorkerNumber* begin() const { return workers_.data(); }
  const WorkerNumber* end() const { return begin() + size_; }
  bool contains(WorkerNumber worker) const { return std::find(begin(), end(), worker) != end(); }
  friend bool operator==(const CopySet&, const CopySet&) = default;

 private:
  std::array<WorkerNumber, kMost> workers_{kNoWorker, kNoWorker, kNoWorker};
  uint16_t size_ = 0;
};

}  // namespace ferry
