// Any key in a store's listing is passed over, or names an object that can be read by its ranges.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "protocol/stored/store_keys.h"

namespace ferry::fuzz {
namespace {

void attempt(ByteView input) {
  const std::string_view key = text_of(input);
  const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key);
  const std::optional<Pack> pack = StoreKeys::pack_at(key);
  FERRY_ASSERT(!(part && pack) && StoreKeys::subject_of(key).has_value() == (part || pack));
  if (part) {
    const uint64_t bytes = part->blob.bytes_of_part(part->number);
    FERRY_ASSERT(part->number * StoredBlob::kPartBytes + bytes <= part->blob.bytes);
    FERRY_ASSERT(part->blob.generation != 0 && key.starts_with(StoreKeys::around(key).blobs()));
  }
  if (pack) {
    FERRY_ASSERT(pack->tiles.size() <= Pack::kMostTiles && pack->bytes() >= pack->tiles.size());
    FERRY_ASSERT(pack->bytes() <= Pack::kMostBytes);
    FERRY_ASSERT(key.starts_with(StoreKeys::around(key).image(pack->job)));
  }
}

std::vector<Bytes> seeds() {
  const StoreKeys keys(0x1234);
  const StoredBlob blob{BlobId::of(bytes_of(std::string_view("blob"))), 77, 9 * kMegabyte};
  return {copy_of(keys.of(blob, 2)), copy_of(keys.of(Pack{5, {{0, 9000}, {17, 12}}})),
          copy_of(keys.marker())};
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
