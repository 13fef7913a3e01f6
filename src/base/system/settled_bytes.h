#pragma once

#include <memory>

#include "base/bytes.h"

namespace ferry {

// Bytes that will stay as they are, and be read at random. On small pages most such reads miss the
// TLB, so those that will stay for long can be packed side by side in huge pages. Each still gives
// its memory back the moment it goes, by breaking up the pages that it shares. So all that is
// resident beyond the living ones is the rest of the pages that are being filled.
class SettledBytes {
 public:
  // `memory` is the process's cap, of which the pages being filled take at most a 64th. Until
  // this is called there are none. It changes only speed, and nothing if the system refuses.
  static void allow_huge_pages(uint64_t memory);
  static SettledBytes in_huge_pages(Bytes bytes);

  // Where they lie.
  SettledBytes(Bytes bytes) : heap_(std::move(bytes)), view_(heap_) {}
  SettledBytes(SettledBytes&&) = default;
  ~SettledBytes();

  ByteView view() const { return view_; }

 private:
  class Stretch;

  SettledBytes(std::shared_ptr<Stretch> stretch, ByteView view)
      : stretch_(std::move(stretch)), view_(view) {}

  // They are in one or the other.
  Bytes heap_;
  std::shared_ptr<Stretch> stretch_;
  ByteView view_;
};

}  // namespace ferry
