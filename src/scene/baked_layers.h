#pragma once

#include "scene/scene_names.h"

// What a scene has for those layers of an image that need more than its geometry and materials. It
// has them only if its bake was asked to, so other scenes keep their bytes.
namespace ferry {

// Gives an object, by its key, or an instance, by its id, another name in a Cryptomatte.
struct Label {
  uint64_t key = 0;
  NameId name = 0;
  uint32_t unused = 0;

  friend auto operator<=>(const Label&, const Label&) = default;
};

struct Labels {
  static constexpr size_t kMost = 1 << 20;                        // Every node has them all.
  static constexpr size_t kBytesWhileBaking = 4 * sizeof(Label);  // For one, with its copies.

  void add(uint64_t key, std::string_view name) {
    all.push_back({key, name_id(name)});
    names.add(name);
  }

  std::vector<Label> all;  // In any order.
  NameList names;
};

struct BakedLayers {
  void write(SectionWriter& writer) const;

  // As `layers_to_bake` names them. A primvar's place here is its number among a program's layers.
  std::vector<std::string> sources;
  Labels assets;     // Of objects.
  Labels instances;  // Of the copies that point instancers place.
};

// The same, as an index stores it.
struct StoredLayers {
  // Throws BadInput if the labels are out of order.
  void read(SectionReader& reader);

  std::vector<std::string_view> sources() const { return texts_in(source_text); }
  // Each of these gives the object's own id if it has no label.
  NameId asset_of(NameKey object) const;
  NameId instance_of(uint64_t instance, NameKey object) const;

  // In each of the texts, every entry ends in a zero.
  static std::vector<std::string_view> texts_in(std::span<const char> text);

  std::span<const char> source_text;
  std::span<const Label> assets;
  std::span<const char> asset_names;
  std::span<const Label> instances;
  std::span<const char> instance_names;
};

// What the ids of a Cryptomatte stand for.
enum class NameKind : uint8_t { kObject, kMaterial, kAsset, kInstance };

}  // namespace ferry
