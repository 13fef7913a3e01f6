#include "net/framing.h"

#include <algorithm>
#include <cstring>

#include "net/transport.h"

namespace ferry {
namespace {

// Returns the size of the frame that begins at `start`. Until its length prefix has arrived whole,
// returns the size of a prefix.
size_t frame_size(ByteView start) {
  FrameLength length = 0;
  if (start.size() >= sizeof(length)) std::memcpy(&length, start.data(), sizeof(length));
  return sizeof(length) + length;
}

}  // namespace

bool FrameReader::feed(ByteView bytes, const std::function<void(ByteView)>& on_message) {
  const size_t hello_bytes = std::min(bytes.size(), kHello.size() - greeted_bytes_);
  if (!kHello.substr(greeted_bytes_).starts_with(text_of(bytes.first(hello_bytes)))) return false;
  greeted_bytes_ += hello_bytes;
  bytes = bytes.subspan(hello_bytes);

  for (;;) {
    const size_t size = frame_size(partial_.empty() ? bytes : ByteView(partial_));
    if (size > sizeof(FrameLength) + Transport::kMaxMessageBytes) return false;
    has_begun_ |= partial_.size() + bytes.size() >= sizeof(FrameLength);
    if (partial_.size() == size) {
      on_message(ByteView(partial_).subspan(sizeof(FrameLength)));
      partial_ = Bytes();
      continue;
    }
    if (bytes.empty()) return true;
    const ByteView piece = bytes.first(std::min(bytes.size(), size - partial_.size()));
    if (piece.size() == size) {
      on_message(piece.subspan(sizeof(FrameLength)));
    } else {
      keep(piece, size);
    }
    bytes = bytes.subspan(piece.size());
  }
}

void FrameReader::keep(ByteView bytes, size_t frame_bytes) {
  const size_t needed = partial_.size() + bytes.size();
  if (needed > partial_.capacity()) partial_.reserve(std::min(2 * needed, frame_bytes));
  partial_.insert(partial_.end(), bytes.begin(), bytes.end());
}

}  // namespace ferry
