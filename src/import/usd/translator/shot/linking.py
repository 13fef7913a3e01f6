"""Turns a light's collections into lists of objects."""

from pxr import Sdf, Usd

MOST_NAMES = 8192  # In one list of a shot.


class Link:
    """One collection of one light. It outlives the payload that the light is in."""

    def __init__(self, light, name):
        self._light = light.GetPath()
        self._name = name
        collection = Usd.CollectionAPI(light, name)
        self._query = collection.ComputeMembershipQuery()
        self._rules = self._query.GetAsPathExpansionRuleMap()
        self._is_expression = not self._query.UsesPathExpansionRuleMap()
        self.includes_everything = not self._is_expression and self._rules == {Sdf.Path("/"): "expandPrims"}
        rules = sorted((str(path), rule) for path, rule in self._rules.items())
        self.key = str(collection.ResolveCompleteMembershipExpression()) if self._is_expression else repr(rules)

    def patterns(self, context, objects):
        """The shorter of the two ways to list the members among the objects, or None for all of them."""
        members, others = [], []
        for name in objects:
            (members if self._includes(context.stage, Sdf.Path(name)) else others).append(name)
        named = set(objects)
        for path in self._rules:
            if any(str(above) in named for above in path.GetPrefixes()[:-1]) and str(path) not in named:
                context.stream.warn(self._light, "links apply to a whole instance or mesh, and not to its parts")
        if min(len(members), len(others)) > MOST_NAMES:
            context.stream.warn(self._light, f"a {self._name} that needs over {MOST_NAMES} names is ignored")
            return None
        if len(members) <= len(others):
            return members
        return [f"!{name}" for name in others] or None

    def _includes(self, stage, path):
        # An expression can ask about the prim itself.
        if self._is_expression:
            stage.unload_if_short_of_memory(path)
            stage.find(path)
        return self._query.IsPathIncluded(path)
