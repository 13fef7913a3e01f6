#include "coordinator/blobs/recorded_shots.h"

#include <libdeflate.h>

#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kPieceBytes = 256 * kKilobyte;
// An artist waits for this, and higher levels gain little on JSON.
constexpr int kDeflateLevel = 2;
// It sorts after the numbers of the other pieces.
constexpr const char* kLastPiece = "last";

std::vector<std::string> keys_of(const BlobId& id, size_t bytes) {
  const std::string stem = fmt::format("{}{}/", RecordedShots::kPrefix, id.hex());
  std::vector<std::string> keys;
  while ((keys.size() + 1) * kPieceBytes < bytes)
    keys.push_back(fmt::format("{}{:03}", stem, keys.size()));
  keys.push_back(stem + kLastPiece);
  return keys;
}

}  // namespace

RecordedShots::Packed RecordedShots::pack(ByteView shot) {
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> deflater(
      libdeflate_alloc_compressor(kDeflateLevel), libdeflate_free_compressor);
  if (!deflater) throw std::bad_alloc();
  Bytes packed(libdeflate_zlib_compress_bound(deflater.get(), shot.size()));
  packed.resize(libdeflate_zlib_compress(deflater.get(), shot.data(), shot.size(), packed.data(),
                                         packed.size()));
  packed.shrink_to_fit();
  return std::make_shared<const Bytes>(std::move(packed));
}

Bytes RecordedShots::unpack(ByteView packed, const pb::BlobRef& shot) {
  const std::unique_ptr<libdeflate_decompressor, decltype(&libdeflate_free_decompressor)> inflater(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  if (!inflater) throw std::bad_alloc();
  Bytes text(min(shot.bytes(), kMaxSubmittedShotBytes));
  if (libdeflate_zlib_decompress(inflater.get(), packed.data(), packed.size(), text.data(),
                                 text.size(), nullptr) != LIBDEFLATE_SUCCESS ||
      BlobId::of(text) != blob_id(shot))
    throw BadInput("etcd's copy of the shot {} is damaged", shot.id());
  return text;
}

RecordedShots::RecordedShots(Election& election, const Election::Entries& entries)
    : election_(election) {
  const auto is_under = [&](auto entry, const std::string& prefix) {
    return entry != entries.end() && entry->first.starts_with(prefix);
  };
  for (auto entry = entries.lower_bound(kPrefix); is_under(entry, kPrefix);) {
    const std::string stem = entry->first.substr(0, entry->first.rfind('/'));
    std::vector<std::string> keys;
    Bytes packed;
    for (; is_under(entry, stem); ++entry) {
      keys.push_back(entry->first);
      append(packed, bytes_of(entry->second));
    }
    const std::optional<BlobId> id = BlobId::parse(stem.substr(stem.find('/') + 1));
    if (id && keys == keys_of(*id, packed.size())) {
      bytes_ += packed.size();
      packed.shrink_to_fit();
      shots_[*id] = std::make_shared<const Bytes>(std::move(packed));
    } else {
      for (const std::string& key : keys) election_.write({{key, std::nullopt}}, [] {});
    }
  }
}

void RecordedShots::record(const BlobId& id, const Packed& packed) {
  if (!shots_.emplace(id, packed).second) return;
  bytes_ += packed->size();
  std::string_view rest = text_of(*packed);
  for (const std::string& key : keys_of(id, packed->size())) {
    election_.write({{key, std::string(rest.substr(0, kPieceBytes))}}, [] {});
    rest.remove_prefix(min(rest.size(), kPieceBytes));
  }
}

void RecordedShots::erase(const BlobId& id) {
  const auto shot = shots_.extract(id);
  if (!shot) return;
  bytes_ -= shot.mapped()->size();
  for (const std::string& key : keys_of(id, shot.mapped()->size()))
    election_.write({{key, std::nullopt}}, [] {});
}

}  // namespace ferry
