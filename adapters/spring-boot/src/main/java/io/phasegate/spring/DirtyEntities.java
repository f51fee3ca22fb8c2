package io.phasegate.spring;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hibernate.HibernateException;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.PersistenceContext;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;

/** Replaces {@code Session.isDirty}, which runs the entities' callbacks and cascades. */
final class DirtyEntities {
  private DirtyEntities() {}

  static boolean hasUnflushedChanges(SessionImplementor session) {
    PersistenceContext context = session.getPersistenceContextInternal();
    List<PersistentCollection<?>> collections = new ArrayList<>();
    context.forEachCollectionEntry(
        (collection, entry) -> collections.add(collection), /* concurrent= */ true);
    return session.getActionQueue().hasAnyQueuedActions()
        || collections.stream().anyMatch(PersistentCollection::isDirty)
        || Stream.of(context.reentrantSafeEntityEntries())
            .anyMatch(entry -> isDirty(session, entry.getKey(), entry.getValue()));
  }

  private static boolean isDirty(SessionImplementor session, Object entity, EntityEntry entry) {
    Object[] loadedState = entry.getLoadedState();
    if (loadedState == null || !entry.requiresDirtyCheck(entity)) {
      return false;
    }
    EntityPersister persister = entry.getPersister();
    try {
      return persister.findDirty(persister.getValues(entity), loadedState, entity, session) != null;
    } catch (HibernateException e) {
      // The entity refers to one that is not saved yet.
      return true;
    }
  }
}
