#include "cli/options/sequence_files.h"

#include <nlohmann/json.hpp>

#include "base/system/file.h"
#include "scene/image_blob.h"

namespace ferry {

void SequenceFiles::foresee(std::string_view text, const std::filesystem::path& base) {
  using Event = nlohmann::json::parse_event_t;
  bool is_at_a_frame = false;
  const auto take = [&](int /*depth*/, Event event, nlohmann::json& value) {
    if (event == Event::key) {
      is_at_a_frame = value.get_ref<std::string&>().find_first_of("-0123456789") == 0;
    } else if (is_at_a_frame && value.is_string()) {
      const std::filesystem::path path = std::filesystem::absolute(base / value.get<std::string>());
      if (!foreseen_.contains(path)) foreseen_[path] = FileVersions::Version::of_file(path);
    }
    return event != Event::value;
  };
  if (text.find("\"keys\"") == std::string_view::npos) return;
  std::ignore =
      nlohmann::json::parse(text, take, /*allow_exceptions=*/false, /*ignore_comments=*/true);
}

Bytes SequenceFiles::load_first(const std::filesystem::path& path, ShotFile kind) {
  Bytes blob;
  SourceVersion one;
  one.watch_file(path, [&] { blob = load_shot_file(path, kind); });
  if (foreseen_[std::filesystem::absolute(path)] == FileVersions::Version::of_file(path)) {
    version_.merge(one);
  } else {
    version_.add(one);
  }
  return blob;
}

ShotFileCache::Blobs SequenceFiles::load(Shot& shot, const std::filesystem::path& base) {
  auto ids = ids_;
  std::set<BlobId> named;
  std::map<BlobId, Bytes> new_blobs;
  for_each_image(shot, [&](std::string& name, ShotFile kind) {
    if (parse_blob_reference(name)) return;
    const auto [entry, is_new] = ids.try_emplace({base / name, kind});
    if (is_new) {
      Bytes blob = load_first(base / name, kind);
      entry->second = BlobId::of(blob);
      new_blobs[entry->second] = std::move(blob);
    }
    named.insert(entry->second);
    name = blob_reference(entry->second);
  });
  if (!std::ranges::equal(named, held_ids_)) hold(named, std::move(new_blobs));
  ids_ = std::move(ids);
  return held_;
}

void SequenceFiles::hold(const std::set<BlobId>& ids, std::map<BlobId, Bytes> at_hand) {
  for (size_t index = 0; const BlobId& id : held_ids_) {
    const Bytes& blob = (*held_)[index++];
    if (ids.contains(id)) {
      at_hand[id] = blob;
    } else if (!std::filesystem::exists(place_of(id))) {
      write_new_file(place_of(id), blob);
    }
  }
  std::vector<Bytes> blobs;
  blobs.reserve(ids.size());
  for (const BlobId& id : ids)
    blobs.push_back(at_hand.contains(id) ? std::move(at_hand[id]) : read_file(place_of(id)));
  held_ = std::make_shared<const std::vector<Bytes>>(std::move(blobs));
  held_ids_ = ids;
}

std::filesystem::path SequenceFiles::place_of(const BlobId& id) {
  if (!set_aside_) set_aside_.emplace();
  return set_aside_->path() / id.hex();
}

}  // namespace ferry
