#pragma once

#include <algorithm>
#include <string>

#include "base/error.h"
#include "base/hash.h"

namespace ferry {

// Where a scene's blobs are read from. It is safe to share between threads. Failures are Errors
// that name the blob.
class BlobSource {
 public:
  virtual ~BlobSource() = default;

  // The whole blob, checked against its id.
  virtual Bytes read(const BlobId& id) const = 0;
  // Reads a range without checking it. Texture pages carry their own checksums.
  virtual void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const = 0;
  // For a caller that reads a blob in parts and checks them itself. The first throws BadInput if
  // the source knows the blob to have another size. The second is told of parts that were wrong,
  // and throws unless the next read may come from another copy.
  virtual void require_size(const BlobId& /*id*/, uint64_t /*size*/) const {}
  virtual void reject_copy(const BlobId& id) const {
    throw BadInput("{}: is corrupt: it fails its checksum", name_of(id));
  }
  // The blob's name in error messages.
  virtual std::string name_of(const BlobId& id) const = 0;
};

using WriteAt = std::function<void(uint64_t offset, ByteView bytes)>;
// Writes every byte of a blob, in any order.
using FillBlob = std::function<void(const WriteAt&)>;

inline Bytes assemble(uint64_t size, const FillBlob& fill) {
  Bytes blob(size);
  fill([&](uint64_t offset, ByteView bytes) { std::ranges::copy(bytes, blob.data() + offset); });
  return blob;
}

// Where a scene's blobs are written to. It is safe to share between threads.
class BlobSink {
 public:
  virtual ~BlobSink() = default;

  virtual BlobId put(ByteView blob) = 0;
  // A sink that has a disk to assemble it on needs no memory for it.
  virtual BlobId put_in_pieces(uint64_t size, const FillBlob& fill) {
    return put(assemble(size, fill));
  }
};

}  // namespace ferry
