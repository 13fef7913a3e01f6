#include "scene/baked_layers.h"

#include <algorithm>

namespace ferry {
namespace {

void write_texts(const auto& texts, SectionWriter& writer) {
  std::string all;
  for (const auto& text : texts) (all += text) += '\0';
  writer.add_optional(bytes_of(all));
}

// Of several labels with one key, the least is kept, whatever their order was.
void write_labels(const Labels& labels, SectionWriter& writer) {
  std::vector<Label> sorted = labels.all;
  std::ranges::sort(sorted);
  const auto share_a_key = [](const Label& a, const Label& b) { return a.key == b.key; };
  sorted.erase(std::unique(sorted.begin(), sorted.end(), share_a_key), sorted.end());
  writer.add_optional(bytes_of(sorted));
  write_texts(labels.names.all(), writer);
}

// The label's own key may be less than `key` by `slack`.
NameId label_at(std::span<const Label> labels, uint64_t key, uint64_t slack, NameId otherwise) {
  const auto after = std::ranges::upper_bound(labels, key, {}, &Label::key);
  if (after == labels.begin() || key - std::prev(after)->key > slack) return otherwise;
  return std::prev(after)->name;
}

}  // namespace

void BakedLayers::write(SectionWriter& writer) const {
  write_texts(sources, writer);
  write_labels(assets, writer);
  write_labels(instances, writer);
}

void StoredLayers::read(SectionReader& reader) {
  reader.read_optional(source_text);
  reader.read_optional(assets);
  reader.read_optional(asset_names);
  reader.read_optional(instances);
  reader.read_optional(instance_names);
  reader.require(std::ranges::is_sorted(assets) && std::ranges::is_sorted(instances),
                 "its labels are out of order");
}

NameId StoredLayers::asset_of(NameKey object) const {
  return label_at(assets, object, 0, id_of(object));
}

// An instance that moves has an id for each span of time, which follow its own.
NameId StoredLayers::instance_of(uint64_t instance, NameKey object) const {
  return label_at(instances, instance, UINT8_MAX, id_of(object));
}

std::vector<std::string_view> StoredLayers::texts_in(std::span<const char> text) {
  std::vector<std::string_view> texts;
  for (std::string_view rest(text.data(), text.size()); !rest.empty();) {
    texts.push_back(rest.substr(0, rest.find('\0')));
    rest.remove_prefix(std::min(rest.size(), texts.back().size() + 1));
  }
  return texts;
}

}  // namespace ferry
