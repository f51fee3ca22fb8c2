package shop;

import jakarta.persistence.EntityManager;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

@RestController
class CustomerController {
  private final EntityManager entities;

  CustomerController(EntityManager entities) {
    this.entities = entities;
  }

  @PostMapping("/customers")
  @Transactional
  long createCustomer(String email, String firstName, String lastName) {
    Customer customer = new Customer();
    customer.email = email;
    customer.setName(firstName, lastName);
    entities.persist(customer);
    return customer.id;
  }

  @PostMapping("/customers/{id}")
  @Transactional
  void renameCustomer(@PathVariable long id, String firstName, String lastName) {
    entities.find(Customer.class, id).setName(firstName, lastName);
  }
}
