#pragma once

#include <string>

#include "base/hash.h"

namespace ferry {

// Where a scene's blobs are read from. It is safe to share between threads. Failures are Errors
// that name the blob.
class BlobSource {
 public:
  virtual ~BlobSource() = default;

  // The whole blob, checked against its id.
  virtual Bytes read(const BlobId& id) const = 0;
  // A part, unchecked: texture pages carry their own checksums.
  virtual void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const = 0;
  // What to call it in a message.
  virtual std::string name_of(const BlobId& id) const = 0;
};

// Where a scene's blobs are written to. It is safe to share between threads.
class BlobSink {
 public:
  virtual ~BlobSink() = default;

  virtual BlobId put(ByteView blob) = 0;
};

}  // namespace ferry
