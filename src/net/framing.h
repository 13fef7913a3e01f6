#pragma once

#include <functional>
#include <string_view>

#include "base/bytes.h"

// A connection carries a hello, and then frames: each is a length and a message of that length.
// On a farm with secrets, all of this travels inside TLS (link_tls.h).
namespace ferry {

// Its digit is the version of this framing. What messages mean is versioned by the kernel
// probe, so that a node of another version can still be told why it is refused.
inline constexpr std::string_view kHello = "ferry/1\n";

using FrameLength = uint32_t;

// Cuts a stream into messages. It keeps only an unfinished frame, and at most twice as much of it
// as has arrived, whatever length it claims.
class FrameReader {
 public:
  // Returns false if the stream is not Ferry's, after which it must not be fed again.
  bool feed(ByteView bytes, const std::function<void(ByteView)>& on_message);

  // Whether it has had the length of a first frame.
  bool has_begun() const { return has_begun_; }
  size_t held_bytes() const { return partial_.capacity(); }

 private:
  void keep(ByteView bytes, size_t frame_bytes);

  size_t greeted_bytes_ = 0;
  bool has_begun_ = false;
  Bytes partial_;
};

}  // namespace ferry
