#include "protocol/stored/store_keys.h"

#include <fmt/format.h>

#include <charconv>

namespace ferry {
namespace {

constexpr uint64_t kMostBlobBytes = 1024 * kGigabyte;

// Takes the fields of a key in turn. It checks nothing: a key is sound if it can be made again from
// what was read.
class Fields {
 public:
  explicit Fields(std::string_view key) : rest_(key) {}

  bool empty() const { return rest_.empty(); }
  std::string_view text() {
    const std::string_view field = rest_.substr(0, rest_.find_first_of("/-."));
    rest_.remove_prefix(min(field.size() + 1, rest_.size()));
    return field;
  }
  template <typename Number = uint64_t>
  Number number() {
    const std::string_view digits = text();
    Number value = 0;
    std::from_chars(digits.begin(), digits.end(), value, 16);
    return value;
  }

 private:
  std::string_view rest_;
};

std::string suffix_for(uint64_t generation) {
  return generation == 0 ? "" : fmt::format(".{:016x}", generation);
}

}  // namespace

uint64_t Pack::bytes() const {
  uint64_t all = 0;
  for (const Tile& tile : tiles) all += tile.bytes;
  return all;
}

StoreKeys::StoreKeys(uint64_t farm) : folder_(fmt::format("{:016x}/", farm)) {}

StoreKeys StoreKeys::around(std::string_view key) { return StoreKeys(Fields(key).number()); }

std::string StoreKeys::uploads_of(const BlobId& id) const {
  return fmt::format("{0}{1:.2}/{1}", blobs(), id.hex());
}

std::string StoreKeys::of(const StoredBlob& blob, uint64_t part) const {
  return fmt::format("{}-{:016x}-{:x}-{:x}", uploads_of(blob.id), blob.generation, blob.bytes,
                     part);
}

std::string StoreKeys::image(JobId job) const { return fmt::format("{}{:016x}/", images(), job); }

std::string StoreKeys::of(const Pack& pack) const {
  std::string key = image(pack.job);
  for (const Pack::Tile& tile : pack.tiles) key += fmt::format("{:x}.{:x}-", tile.tile, tile.bytes);
  key.pop_back();
  return key;
}

std::string StoreKeys::pin(const std::string& name, ByteView ids) const {
  return fmt::format("{}{}.{}", pins(), name, BlobId::of(ids).hex());
}

std::string StoreKeys::Backup::key() const {
  return fmt::format("{}{:016x}{}.{}", kBackups, farm, suffix_for(generation), name);
}

std::string StoreKeys::Backup::tombstone() const {
  return key().replace(0, kBackups.size(), kTombstones);
}

std::string StoreKeys::Backup::pin(ByteView ids) const {
  return StoreKeys(farm).pin(name + suffix_for(generation), ids);
}

bool StoreKeys::Backup::owns(std::string_view object) const {
  if (object.find(name) == std::string_view::npos) return false;
  return object == key() || object.substr(0, object.rfind('.') + 1) ==
                                StoreKeys(farm).pins_of(name + suffix_for(generation));
}

bool StoreKeys::is_a_backups_name(std::string_view name) {
  const auto is_plain = [](unsigned char letter) {
    return (letter < 0x80 && std::isalnum(letter) != 0) || letter == '-' || letter == '_';
  };
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, is_plain);
}

std::string StoreKeys::claim_after(std::string_view latest, uint64_t nonce,
                                   const std::string& backup) const {
  return fmt::format("{}{:08x}.{:016x}.{}", claims(), ~count_claims_up_to(latest), nonce, backup);
}

uint32_t StoreKeys::count_claims_up_to(std::string_view claim) {
  return -Fields(claim.substr(claim.rfind('/') + 1)).number<uint32_t>();
}

bool StoreKeys::is_a_claim(std::string_view key) {
  const std::string_view name = key.substr(key.rfind('/') + 1);
  return name.find_first_not_of("0123456789abcdef") == 8 && name[8] == '.';
}

std::string StoreKeys::withdrawal_of(std::string claim) {
  return claim.insert(claim.rfind('/') + 1, "withdrawn.");
}

std::optional<StoreKeys::Backup> StoreKeys::backup_at(std::string_view key) {
  const std::string_view file = key.substr(key.rfind('/') + 1);
  Fields numbers(file.substr(0, file.rfind('.')));
  Backup backup{numbers.number(), std::string(file.substr(file.rfind('.') + 1)), numbers.number()};
  if (!is_a_backups_name(backup.name) || backup.key() != key) return std::nullopt;
  return backup;
}

std::optional<StoreKeys::Backup> StoreKeys::backup_pinned_at(std::string_view key) {
  const std::string_view file = key.substr(key.rfind('/') + 1);
  const std::string_view stem = file.substr(0, file.rfind('.'));
  const std::string_view name = stem.substr(0, stem.find('.'));
  Backup backup{Fields(key).number(), std::string(name),
                Fields(stem.substr(min(name.size() + 1, stem.size()))).number()};
  if (!is_a_backups_name(name) || !backup.owns(key)) return std::nullopt;
  return backup;
}

std::optional<StoreKeys::Part> StoreKeys::part_at(std::string_view key) {
  Fields fields(key.substr(key.rfind('/') + 1));
  const BlobId id = BlobId::parse(fields.text()).value_or(BlobId{});
  const Part part{{id, fields.number(), fields.number()}, fields.number()};
  if (part.blob.generation == 0 || part.blob.bytes > kMostBlobBytes ||
      part.number >= part.blob.parts() || around(key).of(part.blob, part.number) != key)
    return std::nullopt;
  return part;
}

std::optional<Pack> StoreKeys::pack_at(std::string_view key) {
  const StoreKeys keys = around(key);
  if (!key.starts_with(keys.images())) return std::nullopt;
  Fields fields(key.substr(keys.images().size()));
  Pack pack{fields.number()};
  while (!fields.empty() && pack.tiles.size() < Pack::kMostTiles)
    pack.tiles.push_back({fields.number<uint32_t>(), fields.number<uint32_t>()});
  if (pack.tiles.empty() || std::ranges::count(pack.tiles, 0U, &Pack::Tile::bytes) > 0 ||
      pack.bytes() > Pack::kMostBytes || keys.of(pack) != key)
    return std::nullopt;
  return pack;
}

std::optional<BlobId> StoreKeys::subject_of(std::string_view key) {
  if (const std::optional<Part> part = part_at(key)) return part->blob.id;
  if (const std::optional<Pack> pack = pack_at(key)) return image_id(pack->job);
  return std::nullopt;
}

}  // namespace ferry
