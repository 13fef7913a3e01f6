#include "render/film/mattes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "render/film/contribution.h"
#include "render/image/image.h"
#include "scene/scene_index.h"

namespace ferry {
namespace {

constexpr size_t kRanks = 6;

struct KindOfMatte {
  bool Aovs::*is_on;
  std::string_view name;
  NameId (*id)(const FirstHit& hit);
};
// In the order of NameKind.
constexpr KindOfMatte kKindsOfMatte[] = {
    {&Aovs::cryptomatte, "CryptoObject", [](const FirstHit& hit) { return hit.object; }},
    {&Aovs::cryptomatte_material, "CryptoMaterial",
     [](const FirstHit& hit) { return hit.details.material; }},
    {&Aovs::cryptomatte_asset, "CryptoAsset",
     [](const FirstHit& hit) { return hit.details.asset; }},
    {&Aovs::cryptomatte_instance, "CryptoInstance",
     [](const FirstHit& hit) { return hit.details.instance; }},
};

const KindOfMatte& matte_of(NameKind kind) { return kKindsOfMatte[static_cast<size_t>(kind)]; }

// A layer has two ranks, each an id and then its coverage.
std::string matte_channel(NameKind kind, size_t index) {
  return fmt::format("{}{:02}.{}", matte_of(kind).name, index / 4, "RGBA"[index % 4]);
}

std::string matte_attribute(NameKind kind, std::string_view key) {
  return fmt::format("cryptomatte/{:07x}/{}", name_id(matte_of(kind).name) >> 4, key);
}

Rgb colour_of_object(NameId object) {
  const auto channel = [&](int shift) {
    const float lightness = 0.2f + static_cast<float>(object >> shift & 0xff) * (0.8f / 0xff);
    return lightness * lightness;
  };
  return {channel(0), channel(8), channel(16)};
}

}  // namespace

bool Mattes::is_asked_for(NameKind kind, const Shot& shot) {
  return shot.aovs.*matte_of(kind).is_on;
}

void Mattes::add_hit(Pixel pixel, const FirstHit& hit) { add({pixel, matte_of(kind_).id(hit), 1}); }

void Mattes::settle() {
  const std::vector<Cover> all = listed();
  std::vector<Cover> kept;
  for (size_t i = 0; i < all.size(); ++i) {
    if (i < kRemembered || all[i - kRemembered].pixel != all[i].pixel) kept.push_back(all[i]);
  }
  replace(std::move(kept));
}

std::vector<Cover> Mattes::listed() const {
  std::vector<Cover> all = ListedPart::listed();
  std::ranges::sort(all, {}, [](const Cover& one) {
    return std::tuple(one.pixel.y, one.pixel.x, ~one.samples, one.object);
  });
  return all;
}

void Mattes::write_entry(Bytes& out, const Cover& cover) const {
  put(out, cover.object);
  put_varints<1>(out, {cover.samples});
}

Cover Mattes::read_entry(ByteReader& reader, Pixel pixel) const {
  return {pixel, reader.get<NameId>(), reader.get_varint()};
}

size_t Mattes::bytes_in_a_state(uint32_t samples) const {
  const size_t covers =
      samples < kSamplesInARound ? samples : kRemembered + samples % kSamplesInARound;
  return covers * (sizeof(Pixel) + sizeof(NameId) + 2);
}

void Mattes::describe(Image& header) const {
  for (size_t index = 0; index < 2 * kRanks; ++index)
    header.channels.try_emplace(matte_channel(kind_, index));
  header.attributes[matte_attribute(kind_, "name")] = std::string(matte_of(kind_).name);
  header.attributes[matte_attribute(kind_, "hash")] = "MurmurHash3_32";
  header.attributes[matte_attribute(kind_, "conversion")] = "uint32_to_float32";
}

void Mattes::list_names(ByteView index, Image& header) const {
  nlohmann::json manifest;
  const auto list = [&](std::string_view name) {
    manifest[std::string(name)] = fmt::format("{:08x}", name_id(name));
  };
  list(kNameOfShotLights);
  const auto list_all = [&](NameKind kind) {
    const NameList names = names_in(index, kind);
    std::ranges::for_each(names.all(), list);
  };
  list_all(kind_);
  if (kind_ == NameKind::kInstance) list_all(NameKind::kObject);  // For what no instancer places.
  header.attributes[matte_attribute(kind_, "manifest")] =
      manifest.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void Mattes::develop(const PixelRect& rect, uint32_t samples, Image& image) const {
  std::array<float*, 2 * kRanks> planes{};
  for (size_t index = 0; index < planes.size(); ++index)
    planes[index] = image.cleared(matte_channel(kind_, index), rect);
  std::optional<Pixel> last;
  size_t rank = 0;
  for (const Cover& cover : listed()) {
    rank = cover.pixel == last ? rank + 1 : 0;
    last = cover.pixel;
    if (rank >= kRanks) continue;
    const size_t place = image.place_of(cover.pixel.x, cover.pixel.y);
    planes[2 * rank][place] = std::bit_cast<float>(cover.object);
    planes[2 * rank + 1][place] = static_cast<float>(cover.samples) / static_cast<float>(samples);
  }
}

std::vector<std::string> Mattes::layers() const {
  return {std::string(std::ranges::find(kAovFlags, matte_of(kind_).is_on, &AovFlag::is_on)->name)};
}

std::vector<Rgb> Mattes::proof(const std::string& /*layer*/, const TileGrid& squares,
                               uint32_t samples) const {
  std::vector<Rgb> colours(squares.count());
  for (const Cover& cover : listed()) {
    const uint32_t square = squares.tile_of(cover.pixel);
    const auto all = static_cast<float>(samples * squares.rect(square).area());
    colours[square] += colour_of_object(cover.object) * (static_cast<float>(cover.samples) / all);
  }
  return colours;
}

}  // namespace ferry
