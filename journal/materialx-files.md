# Reading a .mtlx file whole

**Topic:** Importing and baking. **Question:** Who says what a .mtlx file means? **Answer:** MaterialX's own library, through one reader of ports. **Key number:** -

**Decision.** A file becomes a document of MaterialX's own library, one function reads its ports, and what is left unread is refused. **Date:** 2027-01-09. **Status:** in use.

**Problem.** Materials and definitions each had a reader of ports, and each knew a different part of the format. Neither noticed what it passed over. See
[`inherit`](bugs/materialx-inherit-ignored.md), [`channels`](bugs/materialx-channels-in-definition-ignored.md) and [lost overrides](bugs/materialx-node-override-lost.md).

| Part | Choice | Why |
|---|---|---|
| Definitions and what they inherit, tokens, prefixes, colour spaces, namespaces, tables of units, geometric defaults | MaterialX's library | Its wheel was already installed for its files. It takes 0.06 s and 13 MB to load with them. |
| Syntax | Ferry's tokenizer | It reads through USD's resolver, so from a .usdz too, and names the line of a fault. |
| What a node inherits | Copied as the file is read | The library picks a definition by a node's own inputs only. |
| Earlier versions | Ferry's few rules | By its source, the library's `upgradeVersion` gives a `normalmap` that has only a normal a bitangent of zero, and removes nodes that layers may override. |
| A material's nodes | One reference for each that it uses | The plug-in refers to all loose nodes from each material, so its prims grow with the square of a library's size. |
| Where to refuse | When a node is first asked for an input | A library with one odd material can still be used for the others. |

**Check.** One material for each of 736 standard definitions, and 38 from the sample scenes and from public Python packages, have the same picture as in d44ac740, and none is newly refused.

**Cost.** A stage with a file of 300 materials and 5,100 nodes takes 4.2 s of CPU where it took 1.2 s, on a busy machine. One with a small file takes 0.1 s more.

**Wrong guesses.** The specification's attributes were taken for the whole harmless list, but the files of AMD's library have `GLSLFX_usage` and `expose` on their images.
An attribute that an `attributedef` declares was taken for metadata, but the specification's own example flips an image. It is harmless only at its default.
