#include "import/usd/prototypes.h"

#include "import/invertible.h"

namespace ferry::usd {

AssetKey Prototypes::receive_geometry(const Record& record) {
  const Json into = record.fields()["into"];
  if (!into) return 0;
  Prototype& prototype = open(into);
  prototype.has_meshes = true;
  return prototype.key;
}

Prototypes::Prototype& Prototypes::open(const Json& name) {
  Prototype& prototype = prototypes_[name.text()];
  if (prototype.is_placed) name.fail("names a prototype that has been placed already");
  prototype.key = hash_text(name.text()) | 1;
  return prototype;
}

void Prototypes::add_instances(const Record& record) {
  const Json fields = record.fields();
  const auto found = prototypes_.find(fields["prototype"].text());
  if (found == prototypes_.end()) fields["prototype"].fail("names no prototype");
  Prototype& prototype = found->second;
  prototype.is_placed = true;
  std::vector<Transform> transforms = record.array<Transform>(fields["transforms"]);
  const uint64_t each = prototype.instances + (prototype.has_meshes ? 1 : 0);
  if (transforms.empty()) return;

  Prototype* const outer = fields["into"] ? &open(fields["into"]) : nullptr;
  uint64_t& total = outer != nullptr ? outer->instances : instances_;
  if (each > (kMaxInstances - min(total, kMaxInstances)) / transforms.size())
    throw BadInput("{}: brings the instances to more than {}", record.place(), kMaxInstances);
  total += each * transforms.size();
  if (outer == nullptr) {
    for (const Transform& transform : transforms)
      place(prototype, transform, record.place(), fields["place"].text());
    return;
  }

  outer->depth = max(outer->depth, prototype.depth + 1);
  if (outer->depth > kMaxDepth)
    throw BadInput("{}: instances are nested more than {} deep", record.place(), kMaxDepth);
  if (record.size() > memory_)
    throw BadInput("{}: the instances within prototypes need more --memory", record.place());
  memory_ -= record.size();
  outer->nested.push_back({&prototype, std::move(transforms)});
}

void Prototypes::add_nested(const Record& record, const std::function<Transform(AssetKey)>& fill) {
  Prototype& outer = open(record.fields()["into"]);
  const std::string name = fmt::format("{:x} {}", outer.key, outer.nested.size());
  Prototype& inner = prototypes_[name];
  inner = {.key = hash_text(name) | 1, .has_meshes = true, .is_placed = true};
  outer.nested.push_back({&inner, {fill(inner.key)}});
  outer.depth = max(outer.depth, 1);
  ++outer.instances;
}

void Prototypes::place(const Prototype& prototype, const Transform& to_world,
                       const std::string& place, const std::string& object) {
  const std::optional<Transform> solid = invertible(to_world);
  if (!solid) return;
  if (prototype.has_meshes) {
    sink_.add_instance(instance_id(prototype.key, *solid, object), prototype.key, *solid, place,
                       object);
  }
  for (const Nested& nested : prototype.nested) {
    for (const Transform& transform : nested.transforms)
      this->place(*nested.prototype, to_world * transform, place, object);
  }
}

}  // namespace ferry::usd
