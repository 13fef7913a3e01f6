#pragma once

#include <functional>
#include <map>
#include <span>
#include <utility>

#include "harbor/modelling/finish.h"
#include "harbor/modelling/frame.h"

namespace ferry::harbor {

// The things that are instanced.
enum class Prop : uint8_t { kPlaneTree, kPine, kCypress, kLampPost, kGull, kFirstPerson };
inline constexpr uint32_t kPersonCount = 6;
inline constexpr uint32_t kPropCount = static_cast<uint32_t>(Prop::kFirstPerson) + kPersonCount;

inline std::string name_of(Prop prop) {
  static constexpr std::array kNames = {"plane trees", "pines", "cypresses",
                                        "lamp posts",  "gulls", "people"};
  return kNames[static_cast<size_t>(std::min(prop, Prop::kFirstPerson))];
}

struct Placement {
  Prop prop;
  Frame frame;
};

// Where a shot may put lights. Nothing that is baked emits.
struct Bulb {
  Vec3f center;
  float radius;
};
struct Pane {
  Vec3f center;
  Vec3f across;
  Vec3f up;
};

// A light that only the shot at dusk uses. Nothing is modelled for it.
struct Fixture {
  enum class Kind : uint8_t {
    kLantern,
    kFestoonBulb,
    kBeacon,
    kDeckLight,
    kFloodlight,
    kWorkLight
  };

  Kind kind;
  Vec3f position;
  Vec3f target;  // Of the last three kinds, which are spots.
};

struct SheetPoint {
  Vec3f position;
  Vec2f uv;
};

enum class Shading : uint8_t { kFlat, kSmooth };

// The modelling kit: it gathers one part's shapes into a mesh for each look. Every shape shares its
// vertices, even across creases, which is what keeps the baked geometry small.
class Model {
 public:
  // How much a thing spends on triangles. Where lamps stand never depends on it.
  static constexpr int kMaxDetail = 4;

  using Quad = std::array<uint32_t, 4>;
  using Surface = std::function<SheetPoint(float s, float t)>;  // Over the unit square.

  // `id` makes the names of meshes and textures unique. A finish gets at most `variants` textures.
  Model(uint64_t id, int detail, uint32_t variants)
      : id_(id), detail_(detail), variants_(variants) {}

  // What `build` makes at the most detail that leaves some of `triangles` for its reliefs.
  static Model within(uint64_t triangles, uint64_t id, uint32_t variants,
                      const std::function<void(Model&)>& build);

  uint64_t id() const { return id_; }
  int detail() const { return detail_; }
  int by_detail(const std::array<int, kMaxDetail + 1>& choices) const { return choices[detail_]; }

  // Flat faces, each counter-clockwise from outside. Textures run level along upright ones.
  void faces(const Look& look, const Frame& frame, std::span<const Vec3f> points,
             std::span<const Quad> quads);
  void quad(const Look& look, const Frame& frame, const std::array<Vec3f, 4>& corners);
  void box(const Look& look, const Frame& frame, Vec3f lower, Vec3f upper);
  // A profile of (radius, height), from the bottom up, spun about y.
  void lathe(const Look& look, const Frame& frame, std::initializer_list<Vec2f> profile, int sides,
             Shading shading = Shading::kSmooth);
  void ball(const Look& look, const Frame& frame, Vec3f center, float radius);
  // These come in short pieces, since a long diagonal triangle has a box that many rays enter.
  void pole(const Look& look, const Frame& frame, Vec3f from, Vec3f to, float radius,
            float end_radius);
  void rope(const Look& look, const Frame& frame, Vec3f from, Vec3f to, float radius,
            float sag = 0);
  // Its outside is where s runs to the right and t up.
  void sheet(const Look& look, const Frame& frame, int columns, int rows, const Surface& surface,
             Shading shading = Shading::kSmooth);
  // A sheet with shape at every scale, of about `size` metres. It waits for `spend`.
  void relief(const Look& look, const Frame& frame, Vec2f size, Surface surface);

  void place(Prop prop, const Frame& frame) { placements_.push_back({prop, frame}); }
  void add(const Bulb& bulb) { bulbs_.push_back(bulb); }
  void add(const Pane& pane) { panes_.push_back(pane); }
  void add(const Fixture& fixture) { fixtures_.push_back(fixture); }

  // Tessellates the reliefs so finely that the model has about `triangles` in all.
  void spend(uint64_t triangles);

  // What is modelled while this lives is an object of its own, which Cryptomatte can pick.
  class Object {
   public:
    Object(Model& model, std::string name)
        : model_(model), outer_(std::exchange(model.object_, std::move(name))) {}
    ~Object() { model_.object_ = std::move(outer_); }
    Object(const Object&) = delete;
    Object& operator=(const Object&) = delete;

   private:
    Model& model_;
    std::string outer_;
  };

  // Makes one object of all the meshes that are not in an Object.
  void name(const std::string& object) {
    for (Mesh& mesh : meshes_) {
      if (mesh.object.empty()) mesh.object = object;
    }
  }

  uint64_t triangle_count() const;
  std::span<const Mesh> meshes() const { return meshes_; }
  std::span<const Swatch> swatches() const { return swatches_; }
  std::span<const Placement> placements() const { return placements_; }
  std::span<const Bulb> bulbs() const { return bulbs_; }
  std::span<const Pane> panes() const { return panes_; }
  std::span<const Fixture> fixtures() const { return fixtures_; }

 private:
  struct Relief {
    Look look;
    Frame frame;
    Vec2f size;
    Surface surface;
    std::string object;
  };
  struct Lattice {
    int columns;
    int rows;
    bool closed;  // The last column joins the first.
    Shading shading;
  };

  Mesh& mesh_for(const Look& look, Shading shading);
  void lattice(const Look& look, const Frame& frame, const Lattice& shape,
               const std::function<SheetPoint(int column, int row)>& point_at);
  void tube(const Look& look, const Frame& frame, Vec3f from, Vec3f to, Vec2f radii, float sag,
            int sides);

  uint64_t id_;
  int detail_;
  uint32_t variants_;
  std::string object_;
  std::vector<Mesh> meshes_;
  std::map<uint64_t, size_t> meshes_by_id_;
  std::vector<Swatch> swatches_;
  std::vector<Relief> reliefs_;
  std::vector<Placement> placements_;
  std::vector<Bulb> bulbs_;
  std::vector<Pane> panes_;
  std::vector<Fixture> fixtures_;
};

}  // namespace ferry::harbor
