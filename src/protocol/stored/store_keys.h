#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

namespace ferry {

// One upload of a blob, which has an object for each part. No two uploads have the same generation,
// so a deletion that is delayed can never hit a blob that has been stored again.
struct StoredBlob {
  static constexpr uint64_t kPartBytes = 4 * kBlobChunkBytes;

  uint64_t parts() const { return max<uint64_t>(1, divide_up(bytes, kPartBytes)); }
  uint64_t bytes_of_part(uint64_t part) const { return min(kPartBytes, bytes - part * kPartBytes); }

  BlobId id;
  uint64_t generation = 0;
  uint64_t bytes = 0;

  friend auto operator<=>(const StoredBlob&, const StoredBlob&) = default;
};

// An object that has the final states of a few tiles, end to end. Its key lists them, so a listing
// is the index of an image. Two packs with the same key have the same bytes.
struct Pack {
  static constexpr size_t kMostTiles = 16;  // The key must fit in the name of a file.

  static constexpr uint64_t kMostBytes = 32 * kMegabyte;  // As of any message.

  struct Tile {
    uint32_t tile = 0;
    uint32_t bytes = 0;
  };

  uint64_t bytes() const;

  JobId job = 0;
  std::vector<Tile> tiles;
};

// What stands for a job's image wherever blobs are held, pinned or collected.
inline BlobId image_id(JobId job) { return {job, 0}; }

inline Address address_in_store(const std::string& key) { return std::string(kStoreScheme) + key; }
inline std::string key_at(const Address& address) {
  return address.substr(min(address.size(), kStoreScheme.size()));
}

// The keys of one farm's objects, which share a folder. docs/protocol/store.md lists them.
class StoreKeys {
 public:
  struct Part {
    StoredBlob blob;
    uint64_t number = 0;
  };

  // One attempt at a backup. A name may be used again, but no generation is, so a deletion that is
  // delayed can hit no later backup or pin.
  struct Backup {
    std::string key() const;
    // The key of a pin of its own, which has these packed ids.
    std::string pin(ByteView ids) const;
    // Whether the key is that of its records, or of one of its pins.
    bool owns(std::string_view object) const;
    // It is void once this object is there.
    std::string tombstone() const;
    // Whether the release d44ac740 would give a new backup of that name the same key. Nothing
    // lasting may then be said of the key, so it gets no tombstone.
    bool may_be_made_again() const { return generation == 0; }

    uint64_t farm = 0;
    std::string name;
    uint64_t generation = 0;  // Zero if the release d44ac740 made it.
  };

  // All farms share this folder, so that a new one can find the backups of any.
  static constexpr std::string_view kBackups = "backups/";
  static constexpr std::string_view kTombstones = "discarded/";

  explicit StoreKeys(uint64_t farm);

  // It shows that this is the farm's store, and not the empty place where that should be mounted.
  std::string marker() const { return folder_ + "marker"; }
  std::string probe() const { return folder_ + "probe"; }
  // A farm that watches the probe writes this, to show that the store takes writes.
  std::string witness() const { return folder_ + "witness"; }
  // It has an empty object for each revoked token, named by its digest.
  std::string revoked() const { return folder_ + "revoked/"; }
  // It has copies of the latest changes to the records, in case etcd forgets them.
  std::string records() const { return folder_ + "records/"; }

  std::string blobs() const { return folder_ + "blobs/"; }
  // What the keys of all the blob's uploads begin with.
  std::string uploads_of(const BlobId& id) const;
  std::string of(const StoredBlob& blob, uint64_t part = 0) const;

  std::string images() const { return folder_ + "images/"; }
  std::string image(JobId job) const;
  std::string of(const Pack& pack) const;

  // A pin has the packed ids of blobs and images that must not be collected. One whose key does not
  // end with the hash of its content stops all collection.
  std::string pins() const { return folder_ + "pins/"; }
  std::string pins_of(const std::string& name) const { return pins() + name + "."; }
  std::string pin(const std::string& name, ByteView ids) const;

  static bool is_a_backups_name(std::string_view name);
  // Each restore claims the folder. A later claim sorts before an earlier one.
  std::string claims() const { return folder_ + "claims/"; }
  std::string claim_after(std::string_view latest, uint64_t nonce, const std::string& backup) const;
  static bool is_a_claim(std::string_view key);
  // How many claims there had been with that one. It is zero for an empty key.
  static uint32_t count_claims_up_to(std::string_view claim);
  // A claim is void once this object is there.
  static std::string withdrawal_of(std::string claim);

  // These return nothing for any other kind of key.
  static std::optional<Part> part_at(std::string_view key);
  static std::optional<Pack> pack_at(std::string_view key);
  static std::optional<Backup> backup_at(std::string_view key);
  static std::optional<Backup> backup_pinned_at(std::string_view key);
  // The id by which a part or a pack is pinned.
  static std::optional<BlobId> subject_of(std::string_view key);
  // The keys of the farm that has this one.
  static StoreKeys around(std::string_view key);

 private:
  std::string folder_;
};

}  // namespace ferry
