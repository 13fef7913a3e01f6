#pragma once

#include "base/hash.h"

struct XXH3_state_s;

// Earlier versions of Ferry named a blob by its XXH3-128, which anyone can forge. A farm still has
// such blobs after an upgrade, and its finished jobs need some of them. It keeps each under the
// alias of that former id, so that none can pass for a blob of this version. No client may upload
// under an alias, so a farm never has other bytes under one than it had before the upgrade.
namespace ferry {

class FormerHasher {
 public:
  FormerHasher();
  void add(ByteView piece);
  BlobId id() const;

 private:
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
};

BlobId former_id_of(ByteView bytes);

// Checks bytes that come from a worker, under an id or an alias. It is not for a client's bytes.
inline bool is_sound_copy(const BlobId& name, ByteView bytes) {
  return BlobId::of(bytes) == name || former_id_of(bytes).alias() == name;
}

}  // namespace ferry
